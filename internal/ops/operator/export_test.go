package operator

var CheckLayouts = checkLayouts
