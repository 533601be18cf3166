package latchkey.fuzz;

/** What Jazzer calls, in a process of its own. Its one argument names the {@link Target}. */
public final class Harness {
  private static Target target;

  private Harness() {}

  public static void fuzzerInitialize(String[] arguments) throws ReflectiveOperationException {
    target = Class.forName(arguments[0]).asSubclass(Target.class).getConstructor().newInstance();
  }

  public static void fuzzerTestOneInput(byte[] input) throws Exception {
    target.take(input);
  }
}
