package latchkey.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import latchkey.cli.EarlierRelease;

/** One release's classes, reached by reflection, so that the same code can drive any release. */
record Release(ClassLoader loader) {
  static final Release THIS = new Release(Release.class.getClassLoader());

  /** Its product, its libraries and its simulation, and no class of this release's. */
  static Release load(EarlierRelease release, Path scratch)
      throws IOException, InterruptedException {
    Path checkout = release.built();
    // From 0.5.0 the simulation is in a module, and its fixtures are in others.
    List<Path> sources =
        Stream.of("tests", "base", "model", "cluster", "audit", "server", "")
            .map(module -> checkout.resolve(module).resolve("src/test/java"))
            .filter(Files::isDirectory)
            .toList();
    var path = new ArrayList<>(List.of(checkout.resolve("target/latchkey.jar").toString()));
    Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .filter(entry -> entry.matches(".*/(assertj-core|opentest4j|junit-[a-z-]+)-[0-9.]+jar"))
        .forEach(path::add);
    String[] arguments = {
      "-proc:none",
      "-cp",
      String.join(File.pathSeparator, path),
      "-sourcepath",
      String.join(File.pathSeparator, sources.stream().map(Path::toString).toList()),
      "-d",
      scratch.toString(),
      sources.getFirst().resolve("latchkey/simulation/random/RandomRun.java").toString()
    };
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();

    var urls = new ArrayList<>(List.of(scratch.toUri().toURL()));
    for (String entry : path) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    return new Release(
        new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader()));
  }

  /** The name leaves out "latchkey.". */
  Class<?> type(String name) throws ClassNotFoundException {
    return loader.loadClass("latchkey." + name);
  }

  Object make(String name, Object... arguments) throws ReflectiveOperationException {
    for (Constructor<?> each : type(name).getDeclaredConstructors()) {
      if (each.getParameterCount() == arguments.length) {
        each.setAccessible(true);
        return each.newInstance(arguments);
      }
    }
    throw new NoSuchMethodException(name + " with " + arguments.length + " arguments");
  }

  /** The target is a class if the method is static. */
  static Object call(Object target, String name, Object... arguments)
      throws ReflectiveOperationException {
    for (Method each : classOf(target).getMethods()) {
      if (each.getName().equals(name) && each.getParameterCount() == arguments.length) {
        each.setAccessible(true);
        return each.invoke(target, arguments);
      }
    }
    throw new NoSuchMethodException(name + " of " + classOf(target));
  }

  /** The target is a class if the field is static. */
  static Object field(Object target, String name) throws ReflectiveOperationException {
    Field field = classOf(target).getDeclaredField(name);
    field.setAccessible(true);
    return field.get(target);
  }

  private static Class<?> classOf(Object target) {
    return target instanceof Class<?> type ? type : target.getClass();
  }
}
