package latchkey.tacacs;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import latchkey.runtime.DeviceText;

/**
 * An authorization or an accounting record, read where its bytes lie (RFC 8907 §6.1 and §7.1).
 *
 * <p>Each thread has one, and uses it for one packet after another, so that a command leaves no
 * garbage. Whoever needs a request after the call that lent it must take a {@link #copy}.
 */
public final class Request {
  private static final ThreadLocal<Request> OF_THREAD = ThreadLocal.withInitial(Request::new);

  /** The user, the port and the remote address come before the arguments. */
  private static final int CALLER_FIELDS = 3;

  /** The authen_method, priv_lvl, authen_type and authen_service. */
  static final int FIXED_FIELDS = 4;

  private static final int RECORD_FLAGS =
      AccountingRequest.START | AccountingRequest.STOP | AccountingRequest.WATCHDOG;

  private static final String PROGRAM = "cmd";
  private static final String WORD = "cmd-arg";
  private static final String SHELL = "shell";
  private static final byte PROGRAM_AT = (byte) (PROGRAM.length() + 1);
  private static final byte WORD_AT = (byte) (WORD.length() + 1);

  private final Text command = new Text();
  private final Text details = new Text();
  private byte[] body = {};

  /** Field n lies from {@code bounds[n]} to {@code bounds[n + 1]}. */
  private int[] bounds = {};

  /** For each field, where its value starts if it is a part of the command, and otherwise 0. */
  private byte[] wordStarts = {};

  private int fields;
  private int lengthsAt;
  private int sessionId;
  private boolean isRecord;
  private boolean hasReadCommand;

  Request() {}

  static Request ofThread() {
    return OF_THREAD.get();
  }

  /** The same request as a server would read it, and which nobody else holds. */
  public static Request of(Body request, int sessionId) {
    var read = new Request();
    read.body = request.encode();
    read.sessionId = sessionId;
    read.isRecord = request instanceof AccountingRequest;
    if (!read.findFields(read.body.length)) {
      throw new IllegalArgumentException("this is no authorization or record");
    }
    return read;
  }

  /**
   * Reads the obfuscated body that remains in the buffer, and leaves the buffer as it is. False if
   * the lengths do not add up, which means a wrong key (§4.5).
   */
  boolean open(Header header, ByteBuffer obfuscated, byte[] key) {
    int length = obfuscated.remaining();
    if (body.length < length) {
      body = new byte[Math.max(length, 2 * body.length)];
    }
    obfuscated.get(obfuscated.position(), body, 0, length);
    Obfuscation.apply(
        header.version(), header.sequence(), header.sessionId(), key, body, 0, length);
    sessionId = header.sessionId();
    isRecord = header.type() == Header.ACCOUNTING;
    return findFields(length);
  }

  private boolean findFields(int length) {
    hasReadCommand = false;
    int fixedAt = isRecord ? 1 : 0;
    lengthsAt = fixedAt + FIXED_FIELDS;
    int countAt = lengthsAt + CALLER_FIELDS;
    // Lengths alone would add up under a wrong key about once in 300,000 packets, too often for a
    // device that has two keys. So the privilege and the service must be under 16 as well.
    if (countAt >= length || ((body[fixedAt + 1] | body[fixedAt + 3]) & 0xf0) != 0) {
      return false;
    }
    int arguments = body[countAt] & 0xff;
    int at = countAt + 1 + arguments;
    if (at > length) {
      return false;
    }
    fields = CALLER_FIELDS + arguments;
    if (bounds.length <= fields) {
      bounds = new int[2 * fields];
      wordStarts = new byte[bounds.length];
    }
    for (int field = 0; field < fields; field++) {
      bounds[field] = at;
      at += body[lengthsAt + field + (field < CALLER_FIELDS ? 0 : 1)] & 0xff;
    }
    bounds[fields] = at;
    // Some devices pad a body with zeros. Under a wrong key those would be noise as well.
    while (at < length && body[at] == 0) {
      at++;
    }
    if (at != length) {
      return false;
    }
    for (int field = CALLER_FIELDS; field < fields; field++) {
      wordStarts[field] = isNamed(field, WORD) ? WORD_AT : isNamed(field, PROGRAM) ? PROGRAM_AT : 0;
    }
    return true;
  }

  /** One that stays as it is. Only one thread at a time may use it. */
  public Request copy() {
    var copy = new Request();
    copy.body = Arrays.copyOf(body, bounds[fields]);
    copy.bounds = Arrays.copyOf(bounds, fields + 1);
    copy.wordStarts = Arrays.copyOf(wordStarts, fields + 1);
    copy.fields = fields;
    copy.lengthsAt = lengthsAt;
    copy.sessionId = sessionId;
    copy.isRecord = isRecord;
    return copy;
  }

  /** All of it as strings. How the user logged in is left out: no server can rely on it (§6.1). */
  public Body decoded() {
    return isRecord
        ? new AccountingRequest(flags(), caller(), arguments())
        : new AuthorizationRequest(caller(), arguments());
  }

  /** Of all its fields. */
  public int bytes() {
    return bounds[fields];
  }

  public int sessionId() {
    return sessionId;
  }

  /** Those of an {@link AccountingRequest}. */
  public int flags() {
    return isRecord ? body[0] & RECORD_FLAGS : 0;
  }

  public Caller caller() {
    return new Caller(text(0, 0), text(1, 0), text(2, 0));
  }

  /** Bytes that are equal for two requests exactly if their callers are. */
  public byte[] callerKey() {
    var key = new byte[CALLER_FIELDS + bounds[CALLER_FIELDS] - bounds[0]];
    System.arraycopy(body, lengthsAt, key, 0, CALLER_FIELDS);
    System.arraycopy(body, bounds[0], key, CALLER_FIELDS, key.length - CALLER_FIELDS);
    return key;
  }

  /** Whether {@link #callerKey} would give these bytes. */
  public boolean hasCallerKey(byte[] key) {
    return key[0] == body[lengthsAt]
        && key[1] == body[lengthsAt + 1]
        && Arrays.equals(key, CALLER_FIELDS, key.length, body, bounds[0], bounds[CALLER_FIELDS]);
  }

  public int callerHash() {
    int hash = 0;
    for (int at = bounds[0], end = bounds[CALLER_FIELDS]; at < end; at++) {
      hash = 31 * hash + body[at];
    }
    return hash;
  }

  public Arguments arguments() {
    var all = new String[fields - CALLER_FIELDS];
    Arrays.setAll(all, index -> text(CALLER_FIELDS + index, 0));
    return new Arguments(Arrays.asList(all));
  }

  /** The value of the first argument with this name; empty if there is none. */
  public String first(String name) {
    for (int field = CALLER_FIELDS; field < fields; field++) {
      if (isNamed(field, name)) {
        return valueOf(field, name);
      }
    }
    return "";
  }

  /** Whether the judge takes the value of each argument with this name, if there is any. */
  public <T> boolean allOf(String name, T judge, BiPredicate<T, String> takes) {
    for (int field = CALLER_FIELDS; field < fields; field++) {
      if (isNamed(field, name) && !takes.test(judge, valueOf(field, name))) {
        return false;
      }
    }
    return true;
  }

  /**
   * The cmd, wherever it stands, and then every other word as sent, joined by spaces. Empty means
   * the shell itself (§8.2).
   */
  public Text command() {
    if (!hasReadCommand) {
      hasReadCommand = true;
      command.clear();
      int program = programField();
      if (program < fields) {
        addWord(program);
      }
      for (int field = CALLER_FIELDS; field < fields; field++) {
        if (field != program) {
          addWord(field);
        }
      }
    }
    return command;
  }

  /** The same words, each as it was sent, with the empty arguments too. */
  public List<String> words() {
    var words = new ArrayList<String>(fields);
    int program = programField();
    for (int field = CALLER_FIELDS; field < fields; field++) {
      if (field == program) {
        words.addFirst(text(field, wordStarts[field]));
      } else if (namesAProgram(field) || wordStarts[field] == WORD_AT) {
        words.add(text(field, wordStarts[field]));
      }
    }
    return words;
  }

  /** The arguments that are no part of the command. */
  public List<String> withoutCommand() {
    var others = new ArrayList<String>(fields);
    for (int field = CALLER_FIELDS; field < fields; field++) {
      if (wordStarts[field] == 0) {
        others.add(text(field, 0));
      }
    }
    return others;
  }

  /** The same arguments, joined by spaces. */
  public Text details() {
    details.clear();
    for (int field = CALLER_FIELDS; field < fields; field++) {
      if (wordStarts[field] == 0) {
        details.add(body, bounds[field], bounds[field + 1]);
      }
    }
    return details;
  }

  /**
   * Whether it has a mandatory argument, {@code name=value}, outside its command and with none of
   * these names.
   */
  boolean requiresMoreThan(String[] names) {
    for (int field = CALLER_FIELDS; field < fields; field++) {
      if (wordStarts[field] == 0 && !isAmong(field, names) && isMandatory(field)) {
        return true;
      }
    }
    return false;
  }

  /** The arguments that have one of these names. */
  List<String> named(String[] names) {
    var found = new ArrayList<String>();
    for (int field = CALLER_FIELDS; field < fields; field++) {
      if (isAmong(field, names)) {
        found.add(text(field, 0));
      }
    }
    return found;
  }

  private boolean isAmong(int field, String[] names) {
    for (String name : names) {
      if (isNamed(field, name)) {
        return true;
      }
    }
    return false;
  }

  private boolean isMandatory(int field) {
    for (int at = bounds[field]; at < bounds[field + 1] && body[at] != '*'; at++) {
      if (body[at] == '=') {
        return true;
      }
    }
    return false;
  }

  private int programField() {
    int field = CALLER_FIELDS;
    while (field < fields && !namesAProgram(field)) {
      field++;
    }
    return field;
  }

  private boolean namesAProgram(int field) {
    return wordStarts[field] == PROGRAM_AT && lengthOf(field) > PROGRAM_AT;
  }

  private void addWord(int field) {
    int start = wordStarts[field];
    if (start > 0 && start < lengthOf(field)) {
      command.add(body, bounds[field] + start, bounds[field + 1]);
    }
  }

  /** An argument is {@code name=value} or, if it is optional, {@code name*value}. */
  private boolean isNamed(int field, String name) {
    if (lengthOf(field) <= name.length()) {
      return false;
    }
    byte sign = body[bounds[field] + name.length()];
    return (sign == '=' || sign == '*') && hasAt(bounds[field], name);
  }

  private String valueOf(int field, String name) {
    int start = name.length() + 1;
    // Nearly every request has this one.
    return lengthOf(field) == start + SHELL.length() && hasAt(bounds[field] + start, SHELL)
        ? SHELL
        : text(field, start);
  }

  private boolean hasAt(int at, String ascii) {
    for (int i = 0; i < ascii.length(); i++) {
      if (body[at + i] != ascii.charAt(i)) {
        return false;
      }
    }
    return true;
  }

  private int lengthOf(int field) {
    return bounds[field + 1] - bounds[field];
  }

  private String text(int field, int skipped) {
    return DeviceText.of(body, bounds[field] + skipped, lengthOf(field) - skipped);
  }
}
