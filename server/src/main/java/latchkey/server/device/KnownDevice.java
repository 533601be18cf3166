package latchkey.server.device;

import java.security.MessageDigest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import latchkey.model.Prefix;
import latchkey.model.Refusal;
import latchkey.model.credentials.Token;
import latchkey.model.estate.Account;
import latchkey.model.estate.Device;
import latchkey.model.names.Abbreviations;
import latchkey.model.names.LoginName;
import latchkey.model.platforms.PlatformProfile;
import latchkey.server.Broker;
import latchkey.server.Intake;
import latchkey.server.decide.Asker;
import latchkey.server.device.Editions.Edition;
import latchkey.server.login.Logins;
import latchkey.server.metrics.RequestMetrics;
import latchkey.store.tokens.Redemption;

/** A device as one version of the inventory has it, and what both protocols do alike for it. */
abstract sealed class KnownDevice permits TacacsDevice, RadiusDevice {
  final Broker broker;
  final RequestMetrics metrics;
  final Device device;
  final PlatformProfile profile;
  final Replies replies;
  private final Prefix address;
  private final List<byte[]> keys;
  private final Intake.Share redemptions;
  private final Symptoms symptoms;

  /** Which of its record's two secrets its request came under; empty if it has one. */
  private final String secretField;

  KnownDevice(
      Port port, Device device, PlatformProfile profile, Prefix address, List<byte[]> keys) {
    this.address = address;
    this.broker = port.broker();
    this.metrics = port.metrics();
    this.replies = port.replies();
    this.device = device;
    this.profile = profile;
    this.keys = keys;
    redemptions = broker.intake().loginsOf(device.name());
    symptoms = port.symptoms();
    secretField = "";
  }

  /** The same device, with only the key that a request came under. */
  KnownDevice(KnownDevice same, byte[] key) {
    address = same.address;
    broker = same.broker;
    metrics = same.metrics;
    replies = same.replies;
    device = same.device;
    profile = same.profile;
    keys = List.of(key);
    redemptions = same.redemptions;
    symptoms = same.symptoms;
    secretField = MessageDigest.isEqual(key, same.keys.getFirst()) ? "secret" : "second_secret";
  }

  public List<byte[]> keys() {
    return keys;
  }

  /** Whether nothing that it was made from has changed. */
  boolean isStill(Device record, PlatformProfile itsProfile) {
    return device.equals(record) && profile.equals(itsProfile);
  }

  void foundAgainIn(Edition edition) {}

  Asker asker(String user, String port, String remoteAddress, boolean overRadius) {
    return Asker.of(
            broker.userNames().read(user), device, address, user, port, remoteAddress, overRadius)
        .onlyFor(this::sharesAKeyWith);
  }

  boolean sharesAKeyWith(Device record) {
    return record.sealedSecrets().equals(device.sealedSecrets())
        || broker.secretsOf(record).stream()
            .anyMatch(secret -> keys.stream().anyMatch(key -> MessageDigest.isEqual(key, secret)));
  }

  /** What the user is told, which for a name that is out of use includes the one to use. */
  String explain(Refusal refusal, Asker asker, Redemption redemption) {
    if (refusal != Refusal.BARRED || redemption.freeNumber() == asker.line().number()) {
      return messageOf(refusal, asker);
    }
    var free = new LoginName(asker.line().user(), redemption.freeNumber());
    return messageOf(refusal, asker)
        + " Log in as "
        + Abbreviations.shown(free, device.platform(), broker.view().estate());
  }

  /** A service can neither sign in again nor get a token. */
  private String messageOf(Refusal refusal, Asker asker) {
    Account account = broker.view().estate().accounts().get(asker.line().user());
    if (account == null || !account.isAService()) {
      return refusal.message();
    }
    return switch (refusal) {
      case REVOKED -> "A revocation or a lock has ended this password. Ask an admin for a new one.";
      case BARRED -> "A revocation or a lock of this device has retired this name here.";
      default -> refusal.message();
    };
  }

  /** Completes once the record is kept. */
  CompletableFuture<Void> keep(Asker asker, Activity activity) {
    return metrics.accounting.time(() -> recordAndReport(asker, activity));
  }

  CompletableFuture<Redemption> redeem(
      Asker asker, String password, byte[] protocolId, Logins.Offer offered) {
    if (!secretField.isEmpty()) {
      symptoms.usedSecret(device.name(), secretField);
    }
    CompletableFuture<Redemption> login =
        metrics.login.time(
            () -> redemptions.ask(() -> logIn(asker, password, protocolId, offered)));
    symptoms.time(device.name(), asker.protocol(), login);
    return login;
  }

  private CompletableFuture<Redemption> logIn(
      Asker asker, String password, byte[] protocolId, Logins.Offer offered) {
    return Token.parse(password)
        .filter(Token::isAServices)
        .map(it -> broker.serviceLogins().logIn(asker, it, protocolId, offered))
        .orElseGet(() -> broker.logins().redeem(asker, password, protocolId, offered));
  }

  private CompletableFuture<Void> recordAndReport(Asker asker, Activity activity) {
    CompletableFuture<Void> kept =
        broker
            .intake()
            .record(
                device.name(),
                asker.auditFields(
                    "record",
                    activity.kind().word,
                    asker.user(),
                    "protocol",
                    asker.protocol(),
                    "command",
                    activity.command(),
                    "details",
                    String.join(" ", activity.details()),
                    "attributes",
                    activity.attributes()));
    report(asker, activity);
    return kept;
  }

  /** Tells the shard of a shell's start or stop. Nobody waits for that. */
  void report(Asker asker, Activity activity) {
    switch (activity.kind()) {
      case START -> broker.logins().shellStarted(asker, activity.shellRecord());
      case STOP -> broker.logins().shellStopped(asker, activity.shellRecord());
      case RESTART, COMMAND, OTHER -> {}
    }
  }

  /** Records a request of a kind that is always refused, so that the broker never saw it. */
  void auditUnsupported(String event, Asker asker, String details) {
    String user = broker.userNames().loggable(asker.user());
    broker
        .audit()
        .noteStranger(
            device.name(),
            event,
            asker.auditFields(
                "outcome", "unsupported", user, "protocol", asker.protocol(), "details", details));
  }
}
