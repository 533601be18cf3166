package latchkey.drill.check;

import java.util.List;
import java.util.function.Supplier;

/**
 * One wrong or missing answer.
 *
 * @param what its symptom, in words that cases with the same cause are likely to share
 * @param context the request, its session and line, and the marks and faults around it. Costly.
 */
record Example(String what, Supplier<List<String>> context) {}
