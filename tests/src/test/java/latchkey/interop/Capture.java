package latchkey.interop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import latchkey.config.LabFile;

/** What tshark makes of one server's replies to one device. It captures no other traffic. */
final class Capture implements AutoCloseable {
  private static final String END_OF_PACKET = "end of packet";

  private final Process process;
  private final BufferedReader output;

  Capture(LabFile.Server server, LabFile.Device device) throws IOException {
    String tacacs = portOf(server.tacacs());
    String radius = portOf(server.radius());
    String address = device.address();
    process =
        Tool.TSHARK.start(
            List.of(
                "-nl",
                "--interface=lo",
                "--autostop=duration:120",
                "-fhost %s and (tcp port %s or udp port %s)".formatted(address, tacacs, radius),
                "-dtcp.port==" + tacacs + ",tacplus",
                "-dudp.port==" + radius + ",radius",
                "-otacplus.key:" + device.secret(),
                "-oradius.shared_secret:" + device.secret(),
                "-oradius.validate_authenticator:TRUE",
                "-Yip.dst == "
                    + address
                    + " and (tcp.len > 0 or udp) and not tcp.analysis.retransmission",
                "-Otacplus,radius",
                "-S" + END_OF_PACKET));
    output = process.inputReader(UTF_8);
    readThrough(line -> line.contains("Capture started"));
  }

  /** The decoded text of the next reply, which must have drawn no complaint. */
  String nextReply() throws IOException {
    String reply = readThrough(END_OF_PACKET::equals);
    assertThat(reply).doesNotContain("Malformed", "Expert Info", "Bogus");
    return reply;
  }

  @Override
  public void close() {
    process.destroy();
  }

  private String readThrough(Predicate<String> last) throws IOException {
    var text = new StringBuilder();
    while (true) {
      String line = output.readLine();
      assertThat(line).as("tshark has ended, after: %s", text).isNotNull();
      text.append(line).append('\n');
      if (last.test(line)) {
        return text.toString();
      }
    }
  }

  private static String portOf(String address) {
    return address.substring(address.lastIndexOf(':') + 1);
  }
}
