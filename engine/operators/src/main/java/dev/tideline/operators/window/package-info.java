/** Window functions. */
package dev.tideline.operators.window;
