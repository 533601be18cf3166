package latchkey.wire;

/**
 * What each {@link Level} turns on. Code asks for a feature by name, and compares no level.
 *
 * <p>Those up to {@link Level#OLDEST_SERVED} are on wherever anything is served. They remain so
 * that a member replays an old log, and reads an old snapshot, just as the release that wrote it
 * did.
 */
public enum Feature {
  /** Shells are counted on evidence, names have numbers, and a device's lines are handed over. */
  COUNTED_SHELLS(2),

  /** A shard notes its outages, so that a restore of its region can be seen and allowed for. */
  RESTORE_DETECTION(2),

  /** A spent code stays spent under another name, and a wrong-code lock moves no index. */
  CODES_BY_SECRET(2),

  /** A removal or a demotion ends keys and invitations for good. */
  FINAL_REMOVALS(2),

  /** A witness takes marks from other regions' witnesses, and from members below their floors. */
  MARKS_FROM_ANY_SOURCE(2),

  /** A device's record can say that an error makes it try the next server. */
  NO_FALLBACK(2),

  /** Store members hold copies of the audit log, and closed files are compressed. */
  AUDIT_COPIES(2),

  /** A server compresses its records once, and members keep those bytes in segments. */
  AUDIT_SEGMENTS(3),

  /** A shard holds the audit record of a mint or a login until the audit log has it. */
  DEPOSITS(3),

  /** A region's witness takes locks of its own, and the directory settles them. */
  LOCAL_LOCKS(3),

  /** A job's logout expires its logins, and bars nothing. */
  JOB_LOGOUT(3),

  /** A shard gives no refusal that it cannot repeat to a server which is still at level 1. */
  REPEATABLE_REFUSALS(3),

  /** A numbered name is spelt so that its device takes it. */
  NAMES_THAT_FIT(3),

  /** A guess empties no line on a port of its own, and a record in doubt ends no other shell. */
  CAUTIOUS_GUESSES(3),

  /** On Linux a request is judged against every line of its login name, whatever its address. */
  LINUX_LINES(3),

  /** A witness that reaches only one directory member hears a second one through it. */
  ROUNDS_THROUGH_A_MEMBER(3),

  /**
   * A record's lines begin afresh at each address, each hand-over is one step, and a network waits
   * only for the boxes that it gains.
   */
  HAND_OVER_BY_BOX(3),

  /** A shard that learns of a loss of state applies the marks since then to the lines it kept. */
  MARKS_SINCE_A_LOSS(3),

  /** A principal can have some of an admin's rights. */
  ADMIN_RIGHTS(3),

  /** An estate has platforms beyond the first six, and a role can add to a platform's replies. */
  PLATFORM_RECORDS(3),

  /** Shards can be added to a region, and devices move to them with their shells and tokens. */
  GROWTH(3),

  /** A single device can have several addresses. */
  OTHER_ADDRESSES(3),

  /** The directory can be backed up and restored, and a late witness adds what it denies. */
  BACKUPS(3),

  /** A close acts only on lines with no event since their listing, and hides no shell. */
  EXACT_CLOSES(4),

  /** A shard counts a shell that it is unsure of, and keeps what a later mark needs to hit it. */
  SHELLS_IN_DOUBT(4),

  /** A shell is listed wherever its lines are, with all that a disconnect needs. */
  WHOLE_LISTINGS(4),

  /** A local lock holds its box under any name, at every server that decides for its region. */
  LOCAL_LOCKS_THAT_FOLLOW(4),

  /** The directory checks a change against every kind of newer event, and keeps an admin. */
  GUARDED_CHANGES(4),

  /** A shard or a directory that cannot show that it lost nothing errs toward denial. */
  CAUTIOUS_RESTORES(4),

  /** A witness that has diverged from the directory commits that, and so refuses in a cut too. */
  LASTING_DIVERGENCE(4),

  /**
   * A commit from level 1 doubts only the codes that were spent before the estate's last change.
   */
  DATED_SPENDS(5),

  /** A second lock on a subject stands beside the first, and each is released on its own. */
  SEPARATE_LOCKS(5),

  /** An engineer can sign in through the company's provider, and be kept by a sync. */
  COMPANY_IDENTITIES(5),

  /** A grant can have names and conditions, or be given on request. */
  CHANGE_WINDOWS(5),

  /** Two changes of the estate conflict only if they are about the same record. */
  CONFLICTS_BY_RECORD(5),

  /** Past a bound, a principal's marks on its own credentials become one on the principal. */
  BOUNDED_OWN_MARKS(5),

  /** After a restore or an override that leaves no admin, the directory adds one. */
  RESCUED_ADMINS(5),

  /** In a catch-up, what the missing deltas take away comes ahead of them. */
  MARKS_AHEAD(5),

  /** The directory lists the servers, and how far the audit records of each have come. */
  SERVER_REGISTER(5),

  /** A device can leave its plain login names to another TACACS+ server. */
  UPSTREAMS(5),

  /** A late witness hands over each lock, its retired plain names and its devices' upstreams. */
  EXACT_LATE_DENIALS(6),

  /** After an override, the directory takes what the audit log shows that it has lost. */
  AUDITED_OVERRIDES(6),

  /** A region's devices can be given a home in another region. */
  DRAINS(5),

  /** A revocation retires every login name that it may hit, and no shard counts shells. */
  LOGIN_NAMES(5),

  /** A lock or a revocation of a device stays with its box, whichever record takes that. */
  MARKS_ON_BOXES(6),

  /** A login that has ended stays so: on a port that others used, and in every server's cache. */
  FINAL_ENDINGS(6),

  /** A shard lists the shells that a move, a stand-in, a loss or an upstream would hide. */
  SHELLS_OF_OTHER_HOMES(6),

  /** An old mark, or an old sign-in's mark on itself, ends no shell that it cannot have hit. */
  DATED_DOUBTS(6),

  /**
   * Notices tell of every change of groups, platforms and upstreams, and come on a lane of their
   * own. Every shard and backup has them, and a server passes on those that its witness has missed.
   */
  NOTICES_EVERYWHERE(6),

  /** A sign-in carries its era's salt, so that no other restore of the same data takes it. */
  SALTED_SIGN_INS(6),

  /** The marks note who has left which name, so that a lock follows an engineer. */
  FORMER_NAMES(6),

  /** A change says what it relies on, and the directory counts a principal's requests. */
  CHECKED_REQUESTS(6),

  /** An address that a record has left keeps its keys, so that its box can still be denied. */
  KEYS_OF_FORMER_ADDRESSES(6),

  /** A drain takes receipts where their devices go, and a shard that lost state asks there. */
  RECEIPTS_THAT_FOLLOW(6),

  /** A step names the state of the shard that began it, so no two shards' clocks are compared. */
  STEPS_WITHOUT_CLOCKS(6),

  /** A lock does not hit a later sign-in in a view that has yet to reach that sign-in. */
  LOCKS_OUTLIVED_BY_SIGN_INS(6),

  /** A drain's sender answers for the shells of a step until that is done. */
  READS_AT_THE_SENDER(6),

  /** The directory notes when a region first reported without one of its servers. */
  MISSED_SERVERS(6),

  /** Only an admin changes which upstream, if any, a box has. */
  UPSTREAMS_BY_ADMINS(6),

  /** A login that an upstream accepts takes its line from the closed logins on it. */
  VACATED_LINES(6),

  /** A device that gains an upstream loses its plain names until a close. */
  RETIRING_FOR_UPSTREAMS(6),

  /** A user's address counts for a grant even if its device adds a port or more text to it. */
  ADDRESS_SPELLINGS(7),

  /** A role that only denies commands lets nobody log in, and raises nobody's privilege. */
  ROLES_THAT_ONLY_DENY(7),

  /** A role can have denials that no other role's permit overrides, and can be verbatim. */
  DENY_ALWAYS(7),

  /** Where a standing name is offered, a second sign-in gets a spare one, and so its own line. */
  SPARE_NAMES(7),

  /** One logout ends all the sign-ins that a job's key has made for one place. */
  LOGOUT_BY_PLACE(7),

  /** A principal can have other names at an upstream, which its marks hit too. */
  ALIASES(7),

  /** An engineer can sign in by SSH key inside a cut, and two can extend that past the ceiling. */
  EMERGENCY_ACCESS(7),

  /**
   * A service logs in with a stored password. That and a job's key can expire, and be held to
   * addresses.
   */
  SERVICES(7),

  /** Closed audit files are stored by column. */
  AUDIT_COLUMNS(7),
  /** A server polls only the shard that takes its audit records, and seldom the others. */
  AUDIT_HOLDERS(7),

  /** New audit records travel on a lane of their own. */
  RECORDS_LANE(7),

  /** A token's mark ends a shell on another port only if that token can have taken it unseen. */
  PORTS_BY_TOKEN(7),

  /** Servers allow for the age of a page of busy lines, so a shard may give many the same one. */
  SHARED_BUSY_LINES(7),

  /** A stop record reaches the shell that a box's former record lists. */
  STOPS_FOR_FORMER_RECORDS(7),

  /** Directory members say when each region last asked them for a confirmation. */
  LAST_ROUNDS(7),

  /** A late witness's outline also denies restored devices and grants that it has yet to see. */
  UNSEEN_RECORDS(7),

  /** What removed names leave is kept as bytes, and so has another order in an image. */
  FLAT_TABLES(7);

  private final int level;

  Feature(int level) {
    this.level = level;
  }

  /** The level that brought this feature. */
  public int level() {
    return level;
  }

  public boolean isOnAt(int committedLevel) {
    return committedLevel >= level;
  }
}
