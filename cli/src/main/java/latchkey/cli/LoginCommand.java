package latchkey.cli;

import java.io.IOException;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.Callable;
import latchkey.api.SignInReply;
import latchkey.api.SignInRequest;
import latchkey.client.Client;
import latchkey.config.LabFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code latchkey login}. */
@Command(
    description = {
      "Sign in, and keep the sign-in for later commands.",
      "Asks for a password and a code; with no terminal, reads them as two lines of standard input. A job gives a key instead of USER."
    })
final class LoginCommand implements Callable<Integer> {
  private record Report(String id, Instant expiresAt) {}

  @Parameters(
      arity = "0..1",
      paramLabel = "USER",
      description = "With --lab: any of its engineers or jobs, or admin.")
  private @Nullable String user;

  @ArgGroup(exclusive = false)
  private @Nullable BrowserSignOn sso;

  @ArgGroup(exclusive = false)
  private @Nullable KeySignIn byKey;

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    if (byKey != null) {
      return inAnEmergency(byKey);
    }
    try (Connection connection = cluster.connect()) {
      SignInReply signIn = connection.logIn(request(connection.client()));
      output.report(
          new Report(signIn.id(), signIn.expiresAt()),
          "Signed in until " + signIn.expiresAt() + " (" + signIn.id() + ").");
    }
    return 0;
  }

  private int inAnEmergency(KeySignIn steps) throws IOException {
    if (user == null || sso != null) {
      throw new IllegalArgumentException("--emergency needs USER, and does not go with --sso");
    }
    String inTheLab =
        cluster.lab().stream()
            .flatMap(it -> it.engineers().stream())
            .filter(it -> it.name().equals(user))
            .map(LabFile.Engineer::password)
            .findFirst()
            .orElse(null);
    try (Connection connection = cluster.connectForAnEmergency()) {
      CutOffRegion region = connection.cutOffRegion(cluster.region());
      SignInReply signIn = steps.at(region, user, inTheLab);
      connection.keep(signIn, region);
      output.report(
          new Report(signIn.id(), signIn.expiresAt()),
          "Signed in to %s for an emergency, until the heal or %s (%s)."
              .formatted(region.name(), signIn.expiresAt(), signIn.id()));
      region.noteOnTheOthers().ifPresent(output::warn);
    }
    return 0;
  }

  private SignInRequest request(Client client) throws IOException {
    if (sso != null) {
      if (user != null) {
        throw new IllegalArgumentException(
            "give no USER with --sso: the provider says who you are");
      }
      return SignInRequest.withProof(sso.proofFrom(client), Client.newRequestId());
    }
    if (user == null) {
      return SignInRequest.withKey(
          cluster
              .key()
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          "give USER, --sso, or a job's key by --key-file or LATCHKEY_KEY")));
    }
    Optional<LabFile> lab = cluster.lab();
    if (lab.isPresent()) {
      return asMemberOf(lab.get(), user);
    }
    String password = Secrets.ask("Password");
    String code = Secrets.askCode();
    return SignInRequest.withCode(user, password, code, Client.newRequestId());
  }

  private static SignInRequest asMemberOf(LabFile lab, String name) {
    for (LabFile.Engineer engineer : lab.engineers()) {
      if (engineer.name().equals(name)) {

        return SignInRequest.withCode(
            name, engineer.password(), engineer.code(), Client.newRequestId());
      }
    }
    return lab.jobs().stream()
        .filter(job -> job.name().equals(name))
        .map(LabFile.Job::key)
        .findFirst()
        .or(() -> name.equals("admin") ? Optional.of(lab.adminKey()) : Optional.empty())
        .map(SignInRequest::withKey)
        .orElseThrow(() -> new IllegalArgumentException("the lab has no engineer or job " + name));
  }
}
