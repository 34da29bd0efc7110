/** Judges a recorded history against each promise. */
package dev.tideline.drill.check;
