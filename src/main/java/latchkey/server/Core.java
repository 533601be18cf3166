package latchkey.server;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import latchkey.consensus.Surroundings;
import latchkey.directory.DirectoryClient;
import latchkey.feed.Mirror;
import latchkey.feed.View;
import latchkey.model.Device;
import latchkey.model.Keyring;
import latchkey.model.Layout;
import latchkey.model.LoginName;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Settings;
import latchkey.model.SignIn;
import latchkey.model.Standing;
import latchkey.runtime.Gate;
import latchkey.runtime.Loop;
import latchkey.store.StoreClient;

/** What the parts of a server share. */
final class Core {
  /** A device gives up after 3 s at the soonest, and takes a late denial for silence. */
  static final long DEVICE_PATIENCE_MS = 1900;

  /** How long a request waits for a lease, and a command for that and its line together. */
  static final long HOLD_MS = 1500;

  private static final long OWN_WRITE_WAIT_MS = 400;

  final Surroundings around;
  final Loop loop;
  final Settings settings;
  final Keyring keyring;
  final Audit audit;
  final Mirror mirror;
  final Lease lease;
  final DirectoryClient directory;
  final StoreClient witness;
  final Map<Layout.Shard, StoreClient> shards = new LinkedHashMap<>();

  /** Rechecked whenever the mirror moves. */
  final Gate progress;

  Core(Surroundings around, Keyring keyring, Audit audit, Mirror mirror) {
    this.around = around;
    this.loop = around.loop();
    this.settings = around.settings();
    this.keyring = keyring;
    this.audit = audit;
    this.mirror = mirror;
    around.level().follow(mirror::level);
    lease = new Lease(loop, settings);
    progress = new Gate(loop);
    directory = new DirectoryClient(around);
    around.layout().shards().forEach(shard -> shards.put(shard, new StoreClient(around, shard)));
    witness = requireNonNull(shards.get(around.layout().witnessOf(around.self().region())));
  }

  /** The same parts, but another audit log. */
  Core(Core other, Audit audit) {
    this.audit = audit;
    around = other.around;
    loop = other.loop;
    settings = other.settings;
    keyring = other.keyring;
    mirror = other.mirror;
    lease = other.lease;
    progress = other.progress;
    directory = other.directory;
    shards.putAll(other.shards);
    witness = other.witness;
  }

  View view() {
    return mirror.view();
  }

  /** A known principal's name, or nothing: the rest may be a secret, typed at the wrong prompt. */
  String loggable(String user) {
    return view().estate().accounts().get(LoginName.parse(user).principal()) == null ? "" : user;
  }

  StoreClient homeOf(Device device) {
    return requireNonNull(shards.get(around.layout().homeOf(device)));
  }

  /**
   * Waits briefly for an index that the caller has seen, so that it reads its own writes. No
   * promise rests on this, and in a cut it does not wait.
   */
  CompletableFuture<Boolean> reach(long index) {
    return progress.await(
        () -> mirror.index() >= index,
        lease.standing() == Standing.CURRENT ? OWN_WRITE_WAIT_MS : 0);
  }

  /** The sign-in that this cluster issued as this credential, live or not. */
  SignIn signInOf(String credential) {
    return SignIn.verify(credential, keyring).orElseThrow(() -> new Refused(Refusal.BAD_SIGN_IN));
  }

  /** Writes one audit record when the result is known: its outcome, and then these fields. */
  <T> CompletableFuture<T> audited(
      CompletableFuture<T> result,
      String event,
      Function<T, List<String>> onSuccess,
      String... fields) {
    return result.whenComplete(
        (value, failure) -> {
          var all = new ArrayList<String>();
          all.add("outcome");
          all.add(failure == null ? "ok" : Refused.reasonOf(failure).code());
          Collections.addAll(all, fields);
          all.addAll(failure == null ? onSuccess.apply(value) : List.of());
          audit.record(event, all.toArray(String[]::new));
        });
  }
}
