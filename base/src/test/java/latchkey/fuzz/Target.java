package latchkey.fuzz;

import java.io.IOException;
import java.util.List;

/** A parser under fuzzing. An implementation is public, and has a constructor of no arguments. */
public interface Target {
  /** Inputs that reach deep into it, for the fuzzer to start from. */
  List<byte[]> seeds() throws IOException;

  /** Any bytes at all. Whatever this throws is a finding. */
  void take(byte[] input) throws Exception;
}
