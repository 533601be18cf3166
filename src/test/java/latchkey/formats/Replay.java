package latchkey.formats;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.Constructor;
import java.lang.reflect.Proxy;
import java.util.Random;
import java.util.function.Predicate;
import latchkey.simulation.log.Group;

/** One release's state machine, fed from a log. Reflection lets it be any release's. */
final class Replay {
  private final ClassLoader release;
  private final Object replica;

  /** {@code group} is "directory.Directory" or "store.Store". */
  Replay(ClassLoader release, String group) throws ReflectiveOperationException {
    this.release = release;
    var codec = type(group + "Command").getField("CODEC");
    codec.setAccessible(true);
    Predicate<Object> keepsEveryDevice = _ -> true;
    boolean needsHome = constructor(group + "State").getParameterCount() > 0;
    Object machine = needsHome ? make(group + "State", keepsEveryDevice) : make(group + "State");
    Object stillLoop =
        Proxy.newProxyInstance(release, new Class<?>[] {type("runtime.Loop")}, (_, _, _) -> 0L);
    replica =
        make("consensus.Replica", stillLoop, null, machine, codec.get(null), null, new Random(1));
  }

  void apply(Group.Committed entry) throws ReflectiveOperationException {
    Object position = make("consensus.Position", entry.position().term(), entry.position().index());
    replica
        .getClass()
        .getMethod("apply", position.getClass(), byte[].class)
        .invoke(replica, position, entry.data());
  }

  byte[] snapshot() throws ReflectiveOperationException {
    var out = new ByteArrayOutputStream();
    Object frozen = replica.getClass().getMethod("freeze").invoke(replica);
    type("consensus.ReplicatedLog$Frozen")
        .getMethod("writeTo", OutputStream.class)
        .invoke(frozen, out);
    return out.toByteArray();
  }

  void restore(byte[] snapshot) throws ReflectiveOperationException {
    replica
        .getClass()
        .getMethod("restore", InputStream.class)
        .invoke(replica, new ByteArrayInputStream(snapshot));
  }

  private Object make(String name, Object... arguments) throws ReflectiveOperationException {
    return constructor(name).newInstance(arguments);
  }

  private Constructor<?> constructor(String name) throws ClassNotFoundException {
    Constructor<?> only = type(name).getDeclaredConstructors()[0];
    only.setAccessible(true);
    return only;
  }

  private Class<?> type(String name) throws ClassNotFoundException {
    return release.loadClass("latchkey." + name);
  }
}
