package latchkey.drill.check;

import java.util.List;

/**
 * Wrong or missing answers that look alike. Grouping them keeps a rare bug from hiding behind a
 * common one.
 *
 * @param check the violated check, or {@code unexplained} for silence
 * @param examples the context of the first few
 */
public record Symptom(String check, String what, long cases, List<List<String>> examples) {}
