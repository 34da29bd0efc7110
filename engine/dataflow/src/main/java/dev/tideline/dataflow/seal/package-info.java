/** Works out which rows the splits that are still unmerged can no longer change. */
package dev.tideline.dataflow.seal;
