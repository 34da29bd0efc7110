/** The hash tables that number distinct keys. */
package dev.tideline.operators.key;
