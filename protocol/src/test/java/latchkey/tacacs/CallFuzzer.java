package latchkey.tacacs;

import static latchkey.tacacs.FakeDevice.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import latchkey.fuzz.Target;

/** An upstream's reply. The input has its body in clear, and is given the call's session id. */
public final class CallFuzzer implements Target {
  private static final List<Body> REQUESTS =
      List.of(AuthenticationStart.ascii(FakeDevice.ALICE, ""), FakeDevice.SHOW, FakeDevice.STOP);

  @Override
  public List<byte[]> seeds() {
    return List.of(
        inClear(
            Header.AUTHENTICATION,
            new AuthenticationReply(AuthenticationReply.Status.GET_DATA, "Code: ")),
        inClear(Header.AUTHORIZATION, AuthorizationReply.pass(Arguments.of("priv-lvl=7"))),
        inClear(Header.AUTHORIZATION, AuthorizationReply.fail("No. ".repeat(200))),
        inClear(Header.ACCOUNTING, new AccountingReply(AccountingReply.Status.SUCCESS, "")));
  }

  @Override
  public void take(byte[] input) {
    for (Body request : REQUESTS) {
      try (var call = new Call(new Answering(input), KEY)) {
        Verbatim reply = call.ask(Verbatim.of(request), 60_000);
        assertThat(reply.type()).isEqualTo(Verbatim.of(request).type());
        assertThat(Arrays.copyOfRange(input, Header.BYTES, input.length)).startsWith(reply.bytes());
        assertThat(reply.meaning().getClass().getSimpleName()).endsWith("Reply");
      } catch (IOException _) {
        // The one way to refuse it.
      }
    }
  }

  private static byte[] inClear(int type, Body reply) {
    return new Packet(new Header(Header.VERSION_DEFAULT, type, 2, 0, 0), reply.encode()).toBytes();
  }

  private static final class Answering extends Socket {
    private final ByteArrayOutputStream sent = new ByteArrayOutputStream();
    private final byte[] reply;
    private InputStream in;

    Answering(byte[] input) {
      reply = input.clone();
    }

    @Override
    public OutputStream getOutputStream() {
      return sent;
    }

    @Override
    public InputStream getInputStream() {
      if (in == null && reply.length >= Header.BYTES) {
        int session = ByteBuffer.wrap(sent.toByteArray()).getInt(Integer.BYTES);
        var header = new Header(reply[0] & 0xff, 0, reply[2] & 0xff, 0, session);
        byte[] body =
            Obfuscation.apply(header, KEY, Arrays.copyOfRange(reply, Header.BYTES, reply.length));
        ByteBuffer.wrap(reply).putInt(Integer.BYTES, session).put(Header.BYTES, body);
      }
      in = in == null ? new ByteArrayInputStream(reply) : in;
      return in;
    }
  }
}
