package latchkey.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import latchkey.fuzz.Target;

/** A link's stream, inside TLS. However it is split, the frames are exactly its first bytes. */
public final class FrameFuzzer implements Target {
  @Override
  public List<byte[]> seeds() {
    return Arrays.stream(Frame.Type.values())
        .map(type -> encoded(new Frame(type, 7, new byte[] {1, 2, 3})))
        .toList();
  }

  @Override
  public void take(byte[] input) {
    byte[] framed = decodeAndEncode(input, input.length);
    assertThat(framed).isEqualTo(Arrays.copyOf(input, framed.length));
    assertThat(decodeAndEncode(input, 5)).isEqualTo(framed);
  }

  private static byte[] decodeAndEncode(byte[] stream, int pieceBytes) {
    var channel = new EmbeddedChannel(new Frame.Decoder());
    try {
      for (int at = 0; at < stream.length; at += pieceBytes) {
        channel.writeInbound(
            Unpooled.copiedBuffer(stream, at, Math.min(pieceBytes, stream.length - at)));
      }
    } catch (CorruptedFrameException _) {
      // A link closes here.
    }
    var out = new ByteArrayOutputStream();
    for (Frame frame; (frame = channel.readInbound()) != null; ) {
      out.writeBytes(encoded(frame));
    }
    channel.finishAndReleaseAll();
    return out.toByteArray();
  }

  private static byte[] encoded(Frame frame) {
    ByteBuf buffer = frame.encode(UnpooledByteBufAllocator.DEFAULT);
    byte[] bytes = ByteBufUtil.getBytes(buffer);
    buffer.release();
    return bytes;
  }
}
