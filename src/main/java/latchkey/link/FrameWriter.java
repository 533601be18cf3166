package latchkey.link;

import io.netty.channel.Channel;

/** Writes frames on a channel's own thread. Those of one turn share TLS records and one flush. */
final class FrameWriter {
  private final Channel channel;
  private boolean flushDue;

  FrameWriter(Channel channel) {
    this.channel = channel;
  }

  Channel channel() {
    return channel;
  }

  void write(Frame frame) {
    channel.write(frame.encode(channel.alloc()));
    if (!flushDue) {
      flushDue = true;
      channel.eventLoop().execute(this::flush);
    }
  }

  private void flush() {
    flushDue = false;
    channel.flush();
  }
}
