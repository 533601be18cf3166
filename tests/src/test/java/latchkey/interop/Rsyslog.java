package latchkey.interop;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import latchkey.export.Certificates;

/** A real rsyslog that takes syslog over mutual TLS, as the manual configures it. */
final class Rsyslog extends Daemon {
  private final Path records;

  Rsyslog(Path dir, Certificates certificates) throws IOException {
    super(dir);
    records = Files.createFile(dir.resolve("records"));
    Files.writeString(
        dir.resolve("rsyslog.conf"),
        """
        global(maxMessageSize="1m" defaultNetstreamDriverCAFile="%s"
               defaultNetstreamDriverCertFile="%s" defaultNetstreamDriverKeyFile="%s")
        module(load="imtcp" maxFrameSize="1000000" streamDriver.name="gtls" streamDriver.mode="1"
               streamDriver.authMode="x509/certvalid")
        input(type="imtcp" address="%s" port="%d" ruleset="latchkey")
        template(name="record" type="string" string="%%msg%%\\n")
        ruleset(name="latchkey") {
          if $syslogfacility == 13 and $app-name == "latchkey" then
            action(type="omfile" file="%s" template="record")
        }
        """
            .formatted(
                certificates.ca(),
                certificates.sink(),
                certificates.sinkKey(),
                HOST,
                port,
                records));
  }

  @Override
  List<String> command() {
    return List.of("/usr/sbin/rsyslogd", "-n", "-iNONE", "-f" + dir.resolve("rsyslog.conf"));
  }

  List<String> records() throws IOException {
    return Files.readAllLines(records);
  }
}
