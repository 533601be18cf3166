package latchkey.consensus.raft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import com.google.protobuf.Message;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Makes JRaft send through a member's {@link Outbox}. JRaft finds this class as a service. */
@SPI(priority = 1)
public final class RpcPlugin implements RaftRpcFactory {
  @Override
  public void registerProtobufSerializer(String className, Object... args) {}

  @Override
  public RpcClient createRpcClient(@Nullable ConfigHelper<RpcClient> helper) {
    return new Client();
  }

  @Override
  public RpcServer createRpcServer(Endpoint endpoint, @Nullable ConfigHelper<RpcServer> helper) {
    throw new UnsupportedOperationException("requests arrive through the link's listener");
  }

  /** Always counts as connected, since the link dials by itself and JRaft would block to dial. */
  private static final class Client implements RpcClient {
    private @Nullable Outbox outbox;

    @Override
    public boolean init(RpcOptions options) {
      outbox = ((NodeSetup) options).outbox();
      return true;
    }

    @Override
    public void invokeAsync(
        Endpoint to,
        Object request,
        InvokeContext context,
        InvokeCallback callback,
        long timeoutMs) {
      Objects.requireNonNull(outbox)
          .send(to.getIp(), (Message) request, timeoutMs, callback::complete);
    }

    @Override
    public Object invokeSync(Endpoint to, Object request, InvokeContext context, long timeoutMs)
        throws RemotingException {
      throw new RemotingException("a member makes no blocking calls");
    }

    @Override
    public boolean checkConnection(Endpoint to) {
      return true;
    }

    @Override
    public boolean checkConnection(Endpoint to, boolean createIfAbsent) {
      return true;
    }

    @Override
    public void closeConnection(Endpoint to) {}

    @Override
    public void registerConnectEventListener(ReplicatorGroup group) {}

    @Override
    public void shutdown() {}
  }
}
