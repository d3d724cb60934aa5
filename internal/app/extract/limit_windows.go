package extract

import (
	"unsafe"

	"golang.org/x/sys/windows"
)

// limitMemory puts this process in a job object that may commit no more than a number of bytes.
func limitMemory(limit uint64) error {
	object, err := windows.CreateJobObject(nil, nil)
	if err != nil {
		return err
	}
	info := &windows.JOBOBJECT_EXTENDED_LIMIT_INFORMATION{ProcessMemoryLimit: uintptr(limit)}
	info.BasicLimitInformation.LimitFlags = windows.JOB_OBJECT_LIMIT_PROCESS_MEMORY
	_, err = windows.SetInformationJobObject(object, windows.JobObjectExtendedLimitInformation,
		uintptr(unsafe.Pointer(info)), uint32(unsafe.Sizeof(*info)))
	if err != nil {
		return err
	}
	return windows.AssignProcessToJobObject(object, windows.CurrentProcess())
}
