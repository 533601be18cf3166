package latchkey.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Collections.nCopies;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A few functions of libsodium, which is loaded at its first use. Its Argon2id is quicker than
 * Java's, keeps its memory off the heap, and holds up no collection when it is kept waiting for a
 * CPU. Its AES-GCM is fast at once, where the JDK's waits for the optimizing compiler.
 */
public final class Sodium {
  private static final int ARGON2ID_V19 = 2;
  private static final int KEY_BYTES = 32;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;
  private static final @Nullable SymbolLookup LIBRARY = load();

  /** Each function has a class of its own, so that it is linked only when it is needed. */
  private static final class Argon2 {
    static final @Nullable MethodHandle HASH =
        LIBRARY == null
            ? null
            : link(
                LIBRARY,
                "crypto_pwhash",
                ADDRESS,
                JAVA_LONG,
                ADDRESS,
                JAVA_LONG,
                ADDRESS,
                JAVA_LONG,
                JAVA_LONG,
                JAVA_INT);
  }

  private static final class AesGcm {
    static final @Nullable MethodHandle OPEN =
        LIBRARY == null || ask(LIBRARY, "crypto_aead_aes256gcm_is_available") != 1
            ? null
            : linkWithNumbers("crypto_aead_aes256gcm_decrypt", 9);
  }

  private static final class Sealing {
    static final MethodHandle SEAL = linkWithNumbers("crypto_aead_aes256gcm_encrypt", 9);
  }

  private Sodium() {}

  /** With one lane. Null if the library cannot be loaded, or fails for want of memory. */
  public static byte @Nullable [] argon2id(
      byte[] password, byte[] salt, int passes, int memoryKib, int length) {
    assert salt.length == 16;
    if (Argon2.HASH == null) {
      return null;
    }
    try (var arena = Arena.ofConfined()) {
      MemorySegment secret = arena.allocateFrom(JAVA_BYTE, password);
      MemorySegment hash = arena.allocate(length);
      int status =
          (int)
              Argon2.HASH.invokeExact(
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

  /**
   * Opens AES-256-GCM with a nonce of 12 bytes and a tag of 16.
   *
   * @param box the nonce, the ciphertext and the tag, from {@code start} to its end
   * @return null if the box is not genuine, and also if this machine cannot tell
   */
  public static byte @Nullable [] openAesGcm(byte[] key, byte[] context, byte[] box, int start) {
    int boxBytes = box.length - start;
    assert key.length == KEY_BYTES && boxBytes >= NONCE_BYTES + TAG_BYTES;
    if (AesGcm.OPEN == null) {
      return null;
    }
    try (var arena = Arena.ofConfined()) {
      MemorySegment all = arena.allocate((long) KEY_BYTES + context.length + boxBytes);
      int nonceAt = KEY_BYTES + context.length;
      int textAt = nonceAt + NONCE_BYTES;
      all.asByteBuffer().put(key).put(context).put(box, start, boxBytes);
      long base = all.address();
      int status =
          (int)
              AesGcm.OPEN.invokeExact(
                  base + textAt,
                  0L,
                  0L,
                  base + textAt,
                  (long) boxBytes - NONCE_BYTES,
                  base + KEY_BYTES,
                  (long) context.length,
                  base + nonceAt,
                  base);
      byte[] plain = null;
      if (status == 0) {
        plain = new byte[boxBytes - NONCE_BYTES - TAG_BYTES];
        all.asByteBuffer().get(textAt, plain);
      }
      all.fill((byte) 0);
      return plain;
    } catch (Throwable impossible) {
      throw new AssertionError(impossible);
    }
  }

  /**
   * Makes what {@link #openAesGcm} opens.
   *
   * @param box has the nonce at {@code start}
   * @return false if this machine cannot
   */
  public static boolean sealAesGcm(
      byte[] key, byte[] context, byte[] plain, byte[] box, int start) {
    assert key.length == KEY_BYTES && box.length - start == NONCE_BYTES + plain.length + TAG_BYTES;
    if (AesGcm.OPEN == null) {
      return false;
    }
    int nonceAt = KEY_BYTES + context.length;
    int textAt = nonceAt + NONCE_BYTES;
    try (var arena = Arena.ofConfined()) {
      MemorySegment all = arena.allocate((long) textAt + plain.length + TAG_BYTES);
      all.asByteBuffer().put(key).put(context).put(box, start, NONCE_BYTES).put(plain);
      long base = all.address();
      int status =
          (int)
              Sealing.SEAL.invokeExact(
                  base + textAt,
                  0L,
                  base + textAt,
                  (long) plain.length,
                  base + KEY_BYTES,
                  (long) context.length,
                  0L,
                  base + nonceAt,
                  base);
      all.asByteBuffer().get(textAt, box, start + NONCE_BYTES, plain.length + TAG_BYTES);
      all.asSlice(0, KEY_BYTES).fill((byte) 0);
      return status == 0;
    } catch (Throwable impossible) {
      throw new AssertionError(impossible);
    }
  }

  /** Addresses are passed as numbers, which is much quicker to link. */
  private static MethodHandle linkWithNumbers(String function, int arguments) {
    return link(
        requireNonNull(LIBRARY),
        function,
        nCopies(arguments, JAVA_LONG).toArray(new MemoryLayout[0]));
  }

  @SuppressWarnings("restricted")
  private static @Nullable SymbolLookup load() {
    String resource = (Linux.X86 ? "/linux64" : "/arm64") + "/libsodium.so";
    try (InputStream bytes = requireNonNull(Sodium.class.getResourceAsStream(resource))) {
      var library =
          SymbolLookup.libraryLookup(
              MemoryFile.of("libsodium.so", bytes.readAllBytes()).toString(), Arena.global());
      if (ask(library, "sodium_init") < 0) {
        throw new IllegalStateException("it did not start");
      }
      return library;
    } catch (IOException | RuntimeException | LinkageError e) {
      // A security policy may forbid code in memory.
      LoggerFactory.getLogger(Sodium.class)
          .warn(
              "Cannot load libsodium, so passwords and snapshots are checked more slowly: {}",
              e.toString());
      return null;
    }
  }

  private static int ask(SymbolLookup library, String function) {
    MethodHandle call = link(library, function);
    try {
      return (int) call.invokeExact();
    } catch (Throwable impossible) {
      throw new AssertionError(impossible);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle link(SymbolLookup library, String function, MemoryLayout... takes) {
    return Linker.nativeLinker()
        .downcallHandle(library.findOrThrow(function), FunctionDescriptor.of(JAVA_INT, takes));
  }
}
