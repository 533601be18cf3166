package latchkey.lab.wan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class ValveTest {
  private boolean outwardCut;
  private boolean inwardCut;
  private final EmbeddedChannel channel =
      new EmbeddedChannel(new Valve(() -> outwardCut, () -> inwardCut));

  @Test
  void aCutOneWayHoldsBytesAndTheCloseUntilTheHealAndKeepsTheirOrder() {
    outwardCut = true;
    channel.writeOutbound(bytes("first"));
    channel.writeInbound(bytes("heard"));
    letTimePass();
    assertThat(channel.outboundMessages()).isEmpty();
    assertThat(text(channel.readInbound())).isEqualTo("heard");

    outwardCut = false;
    channel.pipeline().writeAndFlush(bytes("second"));
    channel.pipeline().close();
    letTimePass();

    assertThat(text(channel.readOutbound()) + text(channel.readOutbound()))
        .isEqualTo("firstsecond");
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void whatArrivesInACutIsReadAfterIt() {
    inwardCut = true;
    channel.writeInbound(bytes("late"));
    letTimePass();
    assertThat(channel.inboundMessages()).isEmpty();

    inwardCut = false;
    letTimePass();

    assertThat(text(channel.readInbound())).isEqualTo("late");
  }

  @Test
  void aSenderThatFillsTheWindowMustWait() {
    outwardCut = true;
    channel.writeOutbound(Unpooled.wrappedBuffer(new byte[4 << 20]));
    assertThat(channel.isWritable()).isFalse();

    outwardCut = false;
    letTimePass();

    assertThat(channel.isWritable()).isTrue();
  }

  private void letTimePass() {
    channel.advanceTimeBy(1, SECONDS);
    channel.runPendingTasks();
  }

  private static ByteBuf bytes(String text) {
    return Unpooled.copiedBuffer(text, UTF_8);
  }

  private static String text(ByteBuf bytes) {
    return bytes.toString(UTF_8);
  }
}
