package latchkey.store;

import java.util.List;
import java.util.Optional;
import latchkey.consensus.Promise;
import latchkey.feed.Page;
import latchkey.model.Digest;
import latchkey.model.Prefix;
import latchkey.model.Refusal;
import latchkey.model.Standing;
import latchkey.model.credentials.SignIn;
import latchkey.model.estate.Lineage;
import latchkey.model.marks.LocalLock;
import latchkey.model.platforms.DeviceTimes;
import latchkey.model.platforms.Line;
import latchkey.model.policy.Occasion;
import latchkey.store.logins.Accounted;
import latchkey.store.logins.LineSummary;
import latchkey.store.logins.Loss;
import latchkey.store.logins.Scope;
import latchkey.store.logins.Seen;
import latchkey.store.logins.SessionRecord;
import latchkey.store.migration.shells.Inherited;
import latchkey.store.moves.Parcel;
import latchkey.store.tokens.Deposit;
import latchkey.store.tokens.Issued;
import latchkey.store.tokens.Redemption;
import latchkey.store.tokens.StandIn;
import latchkey.store.tokens.Unsettled;
import latchkey.store.witness.Extension;
import latchkey.store.witness.PromiseKeeper;
import latchkey.wire.Bytes;
import latchkey.wire.Codec;
import latchkey.wire.Since;

/** What a shard's log holds. */
public sealed interface StoreCommand {
  Codec<StoreCommand> CODEC = Codec.of(StoreCommand.class);

  /** The commands that a server may send. */
  sealed interface FromServer extends StoreCommand {
    /** The name of the device that it is about. */
    default String device() {
      return switch (this) {
        case Mint mint -> mint.device();
        case NoteClose note -> note.device();
        case Restart restart -> restart.device();
        case Redeem redeem -> redeem.line().device();
        case Inspect inspect -> inspect.line().device();
        case Start start -> start.line().device();
        case Stop stop -> stop.line().device();
        case Close close -> close.line().device();
        case End end -> end.stop().line().device();
        case Exec exec -> exec.line().device();
        case Vacate vacate -> vacate.line().device();
        case InspectPort inspect -> inspect.device();
      };
    }
  }

  /** The commands by which the region's directory member keeps its promise record. */
  sealed interface FromDirectory extends StoreCommand {}

  /**
   * Gives {@link Issued}. Never send one token twice: a late copy could bring it back after its
   * receipt is forgotten.
   *
   * @param record its audit record, for a {@link Deposit}
   * @param standIn the region that takes it in place of the device's own, if one does
   */
  record Mint(
      Digest hash,
      long serial,
      SignIn signIn,
      String device,
      long lifetimeMs,
      @Since(3) Bytes record,
      @Since(5) Optional<StandIn> standIn)
      implements FromServer {
    public Mint(Digest hash, long serial, SignIn signIn, String device, long lifetimeMs) {
      this(hash, serial, signIn, device, lifetimeMs, Deposit.NO_RECORD);
    }

    public Mint(
        Digest hash, long serial, SignIn signIn, String device, long lifetimeMs, Bytes record) {
      this(hash, serial, signIn, device, lifetimeMs, record, Optional.empty());
    }

    /** The same for every attempt, as the token's id is. */
    public static long depositId(long serial) {
      return serial;
    }
  }

  /**
   * Gives a {@link Redemption}.
   *
   * @param request a hash of all that makes two requests the same
   * @param standing the sender's, and no better than the shard can back with its marks
   * @param record its audit record if it opens a login, for a {@link Deposit}
   * @param locked why a local lock of the sender's region forbids the login
   */
  record Redeem(
      Digest hash,
      Digest request,
      Line line,
      Standing standing,
      long loginLifetimeMs,
      @Since(2) Optional<Sender> sender,
      @Since(3) Bytes record,
      @Since(3) Optional<Refusal> locked)
      implements FromServer {
    public Redeem(
        Digest hash,
        Digest request,
        Line line,
        Standing standing,
        long loginLifetimeMs,
        Optional<Sender> sender) {
      this(
          hash,
          request,
          line,
          standing,
          loginLifetimeMs,
          sender,
          Deposit.NO_RECORD,
          Optional.empty());
    }

    /** A server settles its deposits only with the shard that it asked. */
    Redeem withoutRecord() {
      return new Redeem(
          hash, request, line, standing, loginLifetimeMs, sender, Deposit.NO_RECORD, locked);
    }

    public Redeem forbidden(Refusal byALock) {
      return new Redeem(
          hash, request, line, standing, loginLifetimeMs, sender, record, Optional.of(byALock));
    }

    /**
     * The same request from no device's address, which every level but the first refuses for good.
     */
    Redeem fromNowhere() {
      var nobody =
          sender.map(
              it ->
                  new Sender(
                      Prefix.EVERYWHERE,
                      it.request(),
                      it.attributes(),
                      it.rememberedShells(),
                      it.remoteAddress()));
      return new Redeem(hash, request, line, standing, loginLifetimeMs, nobody, record, locked);
    }

    public Redeem unsure() {
      return new Redeem(
          hash, request, line, Standing.UNSURE, loginLifetimeMs, sender, record, locked);
    }

    public static long depositId(Digest hash) {
      return hash.high();
    }

    public Occasion occasion(long nowMs) {
      return new Occasion(
          nowMs, sender.map(Sender::remoteAddress).orElse(""), line.isForAnEmergency());
    }
  }

  /**
   * The part of a {@link Redeem} that holds whatever becomes of the inventory.
   *
   * @param request a hash of all that makes two requests the same, with the address for the device
   * @param attributes for a RADIUS login, what every acceptance of this request is to carry
   * @param rememberedShells the sender's setting
   * @param remoteAddress the user's, as the device gave it
   * @param ageMs the login began on its device at least this long ago
   * @param prompted its device was asked for the password then
   */
  record Sender(
      Prefix address,
      Digest request,
      Bytes attributes,
      int rememberedShells,
      @Since(5) String remoteAddress,
      @Since(6) long ageMs,
      @Since(6) boolean prompted) {
    public Sender(
        Prefix address,
        Digest request,
        Bytes attributes,
        int rememberedShells,
        String remoteAddress) {
      this(address, request, attributes, rememberedShells, remoteAddress, 0, false);
    }
  }

  /** Gives a {@link LineSummary} that no deposed leader could have given. */
  record Inspect(Line line) implements FromServer {}

  /**
   * What tells one accounting record from another.
   *
   * @param id the same for each copy of the record, whichever record the device has by then
   * @param address where it came from
   */
  record Stamp(long id, DeviceTimes times, Prefix address) {
    /** What a command of the first feature level has. */
    public static final Stamp NONE = new Stamp(0, DeviceTimes.NONE, Prefix.EVERYWHERE);
  }

  /** A shell has started, and this is the device's name for it. Gives {@link Done}. */
  record Start(Line line, String task, @Since(2) Stamp stamp) implements FromServer {}

  /**
   * The record in an {@link End}. The oldest logs hold it by itself.
   *
   * @param record the same for each copy of one stop record, and for no other
   * @param elapsedMs how long the shell ran, or 0 if the device does not say
   */
  record Stop(Line line, String task, Digest record, long elapsedMs) implements FromServer {}

  /** An admin vouches that none of the shells that they saw is left. Gives {@link Done}. */
  record Close(Line line, @Since(2) Scope scope, @Since(2) Seen seen) implements FromServer {}

  /**
   * A shell has ended. Gives {@link Done}.
   *
   * @param timed whether the device has said how long it ran, even if that is 0
   */
  record End(Stop stop, boolean timed, @Since(2) Stamp stamp) implements FromServer {}

  /**
   * Counts a shell on a shared line, if one may open. Gives a {@link LineSummary}.
   *
   * @param permit random and not 0, so that a request which is decided twice counts once
   * @param untilMs if not 0, the server gives up then, so a later one is a {@link
   *     latchkey.model.Refusal#CONFLICT} and counts nothing
   */
  @Since(2)
  record Exec(Line line, Prefix address, long permit, @Since(3) long untilMs)
      implements FromServer {}

  /** The device says that it has restarted. Gives {@link Done}. */
  @Since(2)
  record Restart(String device, String box, Stamp stamp) implements FromServer {}

  /** Gives a {@link PromiseKeeper.Run}. */
  record BeginRun() implements FromDirectory {}

  /**
   * Gives {@link Done}, or is refused: as stale if a later run has only begun, and as a conflict if
   * a later write has come first.
   */
  record KeepPromise(long run, long write, Promise promise) implements FromDirectory {}

  record Accept(Page page) implements StoreCommand {}

  /** A round that was sent at this time found a majority, and all that it revealed is here. */
  record Confirm(long sentAtMs) implements StoreCommand {}

  /**
   * Adds to what a device's record has inherited. Gives {@link Done}.
   *
   * @param heir the generation that inherits, which may be a former one. Without it, the command is
   *     refused as a conflict if the record is no longer of this generation
   * @param last nothing more is to come
   */
  @Since(2)
  record Inherit(
      String device,
      int generation,
      List<Inherited> pages,
      boolean last,
      @Since(3) Optional<Lineage> heir)
      implements StoreCommand {}

  /** A directory member saw this shard commit an entry at this time, and the log has none. */
  @Since(2)
  record Lost(long entryMs) implements StoreCommand {}

  /**
   * The audit log has the records of these deposits. Gives {@link Unsettled}: those that have
   * waited for longer than this.
   *
   * @param added further deposits, of records that the audit log is slow to keep
   * @param failed attempts whose callers were told of a failure
   */
  @Since(3)
  record Settle(
      long[] kept,
      long overdueAfterMs,
      @Since(4) List<Deposit.Added> added,
      @Since(4) List<Deposit.Failed> failed)
      implements StoreCommand {
    public Settle(long[] kept, long overdueAfterMs) {
      this(kept, overdueAfterMs, List.of(), List.of());
    }

    /** One that settles nothing, and is given nothing. */
    public Settle(List<Deposit.Added> added, List<Deposit.Failed> failed) {
      this(new long[0], Long.MAX_VALUE, added, failed);
    }
  }

  /** Gives {@link Done}, or takes none of them. */
  @Since(3)
  record TakeLocks(List<LocalLock> locks) implements StoreCommand {}

  /** Adds to what has moved here in a step of a growth. Gives {@link Done}. */
  @Since(3)
  record Receive(Parcel parcel) implements StoreCommand {}

  /** The sender of the last step has since found out about this loss. Gives {@link Done}. */
  @Since(3)
  record SenderLost(Loss loss) implements StoreCommand {}

  /** The witness listed these at an index that this shard has reached. Gives {@link Done}. */
  @Since(4)
  record HoldLocks(List<LocalLock> listed) implements StoreCommand {}

  /**
   * Ends the doubt about the outage that lasted until this time. Gives {@link Done}.
   *
   * @param mayHaveLost no directory member saw this shard up to its last entry before that
   */
  @Since(4)
  record EndDoubt(long toMs, boolean mayHaveLost) implements StoreCommand {}

  /**
   * The witness's marks are not the directory's, so no earlier confirmation counts. Gives {@link
   * Done}.
   */
  @Since(4)
  record Diverged() implements StoreCommand {}

  /**
   * Gives {@link Accounted}.
   *
   * @param copies they are another region's, and count only on lines that this shard has
   */
  @Since(5)
  record Account(List<SessionRecord> records, boolean copies) implements StoreCommand {
    public Account(List<SessionRecord> records) {
      this(records, false);
    }

    public Account {
      if (records.size() > SessionRecord.MAX_PER_BATCH) {
        throw new IllegalArgumentException("too many records");
      }
    }
  }

  /** A follower of this witness has reached this index. Gives {@link Done}. */
  @Since(5)
  record Overtaken(long markIndex) implements StoreCommand {}

  /** Every other shard of the region has reached this index. Gives {@link Done}. */
  @Since(5)
  record Fenced(long markIndex, boolean abroad) implements StoreCommand {}

  /** Adds to what has moved here in a step of the drain with this id. Gives {@link Done}. */
  @Since(5)
  record Arrive(long drain, Parcel parcel) implements StoreCommand {}

  /**
   * An upstream has accepted a login on this line, whose name was not retired at this index. Gives
   * {@link Done}.
   */
  @Since(6)
  record Vacate(Line line, long index) implements FromServer {}

  /**
   * A line of this witness's region is being closed, which its servers may have cached. Gives
   * {@link Done}.
   */
  @Since(6)
  record NoteClose(String device) implements FromServer {}

  /** The receiver has all of the drain's step that began at this index. Gives {@link Done}. */
  @Since(6)
  record Release(long beganAt) implements StoreCommand {}

  /**
   * Gives a {@link LineSummary} of the port under a record whose address its own has taken: {@code
   * no_login} if no shell of that record can be there, and otherwise {@code barred}.
   */
  @Since(6)
  record InspectPort(Line port, String device) implements FromServer {}

  /** Gives the {@link Extension} that this leaves. */
  @Since(7)
  record Extend(Extension.Request request) implements StoreCommand {}
}
