package latchkey.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Argon2id from libsodium, which is loaded at its first use. It is quicker than Java's, keeps its
 * memory off the heap, and holds up no collection when it is kept waiting for a CPU.
 */
public final class Sodium {
  private static final int ARGON2ID_V19 = 2;
  private static final @Nullable MethodHandle HASH = load();

  private Sodium() {}

  /** With one lane. Null if the library cannot be loaded, or fails for want of memory. */
  public static byte @Nullable [] argon2id(
      byte[] password, byte[] salt, int passes, int memoryKib, int length) {
    assert salt.length == 16;
    if (HASH == null) {
      return null;
    }
    try (var arena = Arena.ofConfined()) {
      MemorySegment secret = arena.allocateFrom(JAVA_BYTE, password);
      MemorySegment hash = arena.allocate(length);
      int status =
          (int)
              HASH.invokeExact(
                  hash,
                  hash.byteSize(),
                  secret,
                  secret.byteSize(),
                  arena.allocateFrom(JAVA_BYTE, salt),
                  (long) passes,
                  1024L * memoryKib,
                  ARGON2ID_V19);
      secret.fill((byte) 0);
      return status == 0 ? hash.toArray(JAVA_BYTE) : null;
    } catch (Throwable impossible) {
      throw new AssertionError(impossible);
    }
  }

  @SuppressWarnings("restricted")
  private static @Nullable MethodHandle load() {
    String resource = (Linux.X86 ? "/linux64" : "/arm64") + "/libsodium.so";
    try (InputStream bytes = requireNonNull(Sodium.class.getResourceAsStream(resource))) {
      var library =
          SymbolLookup.libraryLookup(
              MemoryFile.of("libsodium.so", bytes.readAllBytes()).toString(), Arena.global());
      Linker linker = Linker.nativeLinker();
      MethodHandle init =
          linker.downcallHandle(
              library.findOrThrow("sodium_init"), FunctionDescriptor.of(JAVA_INT));
      if ((int) init.invokeExact() < 0) {
        throw new IllegalStateException("it did not start");
      }
      return linker.downcallHandle(
          library.findOrThrow("crypto_pwhash"),
          FunctionDescriptor.of(
              JAVA_INT, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG,
              JAVA_INT));
    } catch (Throwable e) {
      // A security policy may forbid code in memory.
      LoggerFactory.getLogger(Sodium.class)
          .warn("Cannot load libsodium, so passwords are checked more slowly: {}", e.toString());
      return null;
    }
  }
}
