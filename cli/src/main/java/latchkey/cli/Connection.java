package latchkey.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import latchkey.api.SignInReply;
import latchkey.api.SignInRequest;
import latchkey.api.TokenReply;
import latchkey.client.Client;
import latchkey.client.HttpsTransport;
import latchkey.client.ProblemException;
import latchkey.model.Refusal;
import org.jspecify.annotations.Nullable;

/** A command's way to the cluster. */
final class Connection implements AutoCloseable {
  private final List<URI> servers;
  private final Path ca;
  private final @Nullable String key;
  private final HttpsTransport transport;
  private final Client client;
  private final KnownRegions known;
  private @Nullable JobTokens job;

  Connection(List<URI> servers, Path ca, @Nullable String key) throws IOException {
    this.servers = servers;
    this.ca = ca;
    this.key = key;
    transport = new HttpsTransport(ca, 1);
    known = new KnownRegions(ca);
    client = new Client(transport, servers).knowing(known.regions()).beginningNow();
  }

  /**
   * For a change such as a revocation, which must reach even a server that is turning new
   * connections away.
   */
  Connection urgently() {
    transport.treatAllAsUrgent();
    return this;
  }

  Client client() {
    return client;
  }

  /** From a fresh sign-in if there is a key, and otherwise from the last login. */
  String credential() throws IOException {
    if (key != null) {
      return await(client.signIn(SignInRequest.withKey(key))).credential();
    }
    return SavedSignIn.load()
        .orElseThrow(() -> new IllegalStateException("not signed in. Run: latchkey login USER"))
        .signIn()
        .credential();
  }

  SeenLines seenLines() throws IOException {
    return SeenLines.ofCluster(ca);
  }

  /** For local locks, which take a job's key itself: past the ceiling none signs in. */
  String keyOrCredential() throws IOException {
    return key != null ? key : credential();
  }

  /** Several threads may call it at once. */
  TokenReply mint(String device) throws IOException {
    Function<String, TokenReply> mint = credential -> await(client.mint(credential, device));
    return key == null ? mint.apply(credential()) : job(key).mint(mint);
  }

  /** The name of the principal that {@link #mint} acts as. */
  String minter() throws IOException {
    Function<String, String> ask = credential -> await(client.whoami(credential)).name();
    return key == null
        ? ask.apply(credential())
        : job(key).signedIn(ask.compose(SignInReply::credential));
  }

  private synchronized JobTokens job(String itsKey) {
    if (job == null) {
      var request = SignInRequest.withKey(itsKey);
      var notes = new JobSignIns(itsKey);
      job =
          new JobTokens(
              new KeptSignIn(notes),
              () -> await(client.signIn(request)),
              new UnnotedSignIns(client, itsKey, notes)::signIn);
    }
    return job;
  }

  /**
   * A server that is cut off dates a sign-in by its old marks, so another may find it revoked. The
   * client has then moved to that other server, where the key signs in afresh.
   */
  <T> T signedIn(Function<String, T> work) throws IOException {
    String credential = credential();
    try {
      return work.apply(credential);
    } catch (ProblemException e) {
      if (key == null || !e.problem().code().equals(Refusal.REVOKED.code())) {
        throw e;
      }
      return work.apply(credential());
    }
  }

  /** The options that lead another command to the same cluster. */
  String asOptions() {
    return "--server "
        + servers.stream().map(URI::toString).collect(Collectors.joining(","))
        + " --ca "
        + ca;
  }

  /** Signs in, and keeps the sign-in and these servers for later commands. */
  SignInReply logIn(SignInRequest request) throws IOException {
    SignInReply signIn = await(client.signIn(request));
    SavedSignIn.of(servers, ca, signIn, request.key() != null, null).save();
    if (request.key() != null) {
      new JobSignIns(request.key()).loggedIn(signIn);
    }
    return signIn;
  }

  void keep(SignInReply signIn, CutOffRegion region) throws IOException {
    SavedSignIn.of(servers, ca, signIn, false, region.name()).save();
  }

  CutOffRegion cutOffRegion(@Nullable String wanted) {
    return CutOffRegion.among(servers, transport, wanted);
  }

  /** Whether the region of this emergency sign-in says that its cut is over. */
  boolean hasHealedSince(SignInReply signIn) {
    return client
        .whoami(signIn.credential())
        .handle(
            (_, failure) ->
                failure != null
                    && Client.unwrap(failure) instanceof ProblemException told
                    && told.problem().code().equals(Refusal.NOT_CUT.code()))
        .join();
  }

  static <T> T await(CompletableFuture<T> reply) {
    try {
      return reply.join();
    } catch (CompletionException e) {
      throw Client.unwrap(e);
    }
  }

  @Override
  public void close() {
    known.save();
    transport.close();
  }
}
