package latchkey.interop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/**
 * A real OpenSSH server on loopback, with one user. It runs in user and mount namespaces of its
 * own, where it sees its own accounts and PAM service, so it needs no root and changes no system
 * file.
 */
final class Sshd implements AutoCloseable {
  private static final String MOUNT_AND_RUN =
      """
      mount --bind "$1/passwd" /etc/passwd && mount --bind "$1/group" /etc/group &&
      mount --bind "$1/pam.d" /etc/pam.d && exec /usr/sbin/sshd -D -e -f "$1/sshd_config"
      """;

  private final Path dir;
  private final int port;
  private final Process process;

  /** {@code pamModule} decides who gets in. The user's only command is {@code show}. */
  Sshd(Path dir, String user, String pamModule) throws IOException, InterruptedException {
    this.dir = Files.createDirectories(dir);
    try (var free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    writeAccount(user, pamModule);
    writeConfiguration();
    var command =
        new ProcessBuilder(
            "unshare", "--map-user=1000", "--map-group=1000", "--keep-caps", "--mount");
    command.command().addAll(List.of("sh", "-c", MOUNT_AND_RUN, "sh", dir.toString()));
    process = command.redirectErrorStream(true).redirectOutput(dir.resolve("log").toFile()).start();
    while (!log().contains("Server listening")) {
      assertThat(process.isAlive()).as(log()).isTrue();
      Thread.sleep(20);
    }
  }

  int port() {
    return port;
  }

  String knownHostsLine() throws IOException {
    return "[127.0.0.1]:" + port + " " + Files.readString(dir.resolve("host_key.pub"));
  }

  /** Every password that it has been sent, in order. */
  List<String> passwords() throws IOException {
    return Files.readAllLines(dir.resolve("passwords"));
  }

  String log() throws IOException {
    return Files.readString(dir.resolve("log"));
  }

  @Override
  public void close() {
    process.descendants().forEach(ProcessHandle::destroy);
    process.destroy();
  }

  static Path script(Path file, String body) throws IOException {
    Files.writeString(file, "#!/bin/sh\n" + body + "\n");
    return Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
  }

  private void writeAccount(String user, String pamModule) throws IOException {
    script(dir.resolve("show"), "echo \"the $1 of $USER\"");
    Path shell =
        script(dir.resolve("shell"), "PATH=" + dir + ":$PATH PS1='switch$ ' exec /bin/sh \"$@\"");
    Path note =
        script(
            dir.resolve("note"),
            "{ tr -d '\\0'; echo; } >>" + Files.createFile(dir.resolve("passwords")));
    Files.writeString(dir.resolve("passwd"), "%s:x:1000:1000::%s:%s\n".formatted(user, dir, shell));
    Files.writeString(dir.resolve("group"), "users:x:1000:\n");
    Files.writeString(
        Files.createDirectory(dir.resolve("pam.d")).resolve("sshd"),
        """
        auth optional pam_exec.so expose_authtok %s
        auth required %s
        account required pam_permit.so
        session required pam_permit.so
        """
            .formatted(note, pamModule));
  }

  private void writeConfiguration() throws IOException, InterruptedException {
    Path key = dir.resolve("host_key");
    var keygen =
        new ProcessBuilder("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", key.toString());
    assertThat(keygen.start().waitFor()).isZero();
    Files.writeString(
        dir.resolve("sshd_config"),
        """
        ListenAddress 127.0.0.1:%d
        HostKey %s
        PidFile none
        UsePAM yes
        PubkeyAuthentication no
        PrintLastLog no
        Subsystem sftp internal-sftp
        """
            .formatted(port, key));
  }
}
