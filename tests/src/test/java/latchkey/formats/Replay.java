package latchkey.formats;

import static latchkey.formats.Release.call;
import static latchkey.formats.Release.field;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import latchkey.wire.Level;

/** One release's state machine, fed from a log. */
final class Replay {
  private final Release release;
  private final Object machine;
  private final Object replica;
  private final List<Object> results = new ArrayList<>();

  Replay(Release release, String group) throws ReflectiveOperationException {
    this(release, group, machineOf(release, group));
  }

  Replay(Release release, String group, Object machine) throws ReflectiveOperationException {
    this.release = release;
    this.machine = machine;
    replica =
        release.make(
            "consensus.Replica",
            proxy("runtime.Loop", (_, _, _) -> 0L),
            null,
            proxy("consensus.StateMachine", (_, method, arguments) -> watch(method, arguments)),
            field(release.type(group + "Command"), "CODEC"),
            null,
            new Random(1));
  }

  private static Object machineOf(Release release, String group)
      throws ReflectiveOperationException {
    Predicate<Object> keepsEveryDevice = _ -> true;
    String state = group + "State";
    boolean needsHome = release.type(state).getDeclaredConstructors()[0].getParameterCount() > 0;
    return needsHome ? release.make(state, keepsEveryDevice) : release.make(state);
  }

  /** Returns what each of the entry's commands is answered, as a peer at this level is told it. */
  List<String> apply(Log.Entry entry, int level) throws ReflectiveOperationException {
    results.clear();
    Object position = release.make("consensus.Position", entry.term(), entry.index());
    call(replica, "apply", position, entry.data());
    var answers = new ArrayList<String>();
    for (Object result : results) {
      Object body = result instanceof Throwable ? call(result, "refusal") : result;
      answers.add(HexFormat.of().formatHex(encode(body, level)));
    }
    return answers;
  }

  /** The last entry's answers, for a person to read. */
  String results() {
    return results.toString();
  }

  int level() throws ReflectiveOperationException {
    return hasLevels() ? (int) call(machine, "level") : Level.FIRST;
  }

  byte[] snapshot() throws ReflectiveOperationException {
    var out = new ByteArrayOutputStream();
    call(call(replica, "freeze"), "writeTo", out);
    return out.toByteArray();
  }

  void restore(byte[] snapshot) throws ReflectiveOperationException {
    call(replica, "restore", new ByteArrayInputStream(snapshot));
  }

  /** The replica follows, and so would ask for no answers. It gets those that a leader gives. */
  private Object watch(Method asked, Object[] arguments) throws Throwable {
    Method method =
        asked.getName().equals("applyUnheard")
            ? asked.getDeclaringClass().getMethod("apply", Object.class)
            : asked;
    try {
      Object result = method.invoke(machine, arguments);
      if (method.getName().equals("apply")) {
        results.add(result);
      }
      return result;
    } catch (InvocationTargetException e) {
      results.add(e.getCause());
      throw e.getCause();
    }
  }

  private byte[] encode(Object body, int level) throws ReflectiveOperationException {
    Object codec = call(release.type("wire.Codec"), "of", body.getClass());
    return (byte[])
        (hasLevels() ? call(codec, "encode", body, level) : call(codec, "encode", body));
  }

  private boolean hasLevels() {
    return release.loader().getResource("latchkey/wire/Level.class") != null;
  }

  private Object proxy(String type, InvocationHandler handler) throws ClassNotFoundException {
    return Proxy.newProxyInstance(release.loader(), new Class<?>[] {release.type(type)}, handler);
  }
}
