// Package ageing checks what the manual promises for hours and days, on nodes whose wall clocks skip ahead.
package ageing
