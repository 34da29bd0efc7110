/** Regular expressions, run as automata on the bytes of texts. */
package dev.tideline.operators.pattern;
